from tests.cli.conftest import create_database, postgres_server

__all__ = ["create_database", "postgres_server"]
