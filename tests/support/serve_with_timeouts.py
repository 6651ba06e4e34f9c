"""Runs ringvet with its first argument as the server's request and shutdown timeouts, in seconds.

multiprocessing imports this file again in each worker, as __mp_main__.
"""

import os
import sys

TIMEOUT_VARIABLE = "TEST_SERVER_TIMEOUT_SECONDS"

if __name__ == "__main__":
    from ringvet.cli.main import main
    from ringvet.serving.server import supervisor

    os.environ[TIMEOUT_VARIABLE] = sys.argv.pop(1)
    supervisor.SHUTDOWN_TIMEOUT_SECONDS = int(os.environ[TIMEOUT_VARIABLE])
    main()
elif __name__ == "__mp_main__":
    from ringvet.serving.server import http_protocol, worker

    worker.SHUTDOWN_TIMEOUT_SECONDS = int(os.environ[TIMEOUT_VARIABLE])
    http_protocol.REQUEST_TIMEOUT_SECONDS = int(os.environ[TIMEOUT_VARIABLE])
