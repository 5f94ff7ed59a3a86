"""A client's session: from its protocol messages, through its transaction, to each statement's result."""
