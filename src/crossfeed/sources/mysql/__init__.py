"""The connector for MySQL and MariaDB, which reads the binary log."""

from crossfeed.sources.extras import check_extra

check_extra("mysql", "pymysql")
