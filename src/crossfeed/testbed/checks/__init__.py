"""The checks of a recorded history against each of Crossfeed's promises."""
