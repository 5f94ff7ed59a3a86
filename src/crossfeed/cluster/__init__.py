"""The processes of a pipeline and the transport between them."""
