"""The format of a process's log, which goes to standard error."""

import json
import logging
from datetime import UTC, datetime


class JsonFormatter(logging.Formatter):
    """One JSON object per line."""

    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "role": self._process_name,
            "pid": record.process,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return json.dumps(entry)


def configure_logging(process_name: str, log_format: str) -> None:
    handler = logging.StreamHandler()
    text_formatter = logging.Formatter(f"%(asctime)s %(levelname)s {process_name}[%(process)d] %(message)s")
    handler.setFormatter(JsonFormatter(process_name) if log_format == "json" else text_formatter)
    logging.basicConfig(handlers=[handler])
    logging.captureWarnings(True)
    logging.getLogger("crossfeed").setLevel(logging.INFO)
