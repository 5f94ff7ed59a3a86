"""Fault injection, and a check of what SQL clients saw against each of Crossfeed's promises."""
