# Wrong requirements and errors in a deployment

**Found by** an earlier review of the operator's tools (K60).

| How it showed | Cause | Fix |
|---|---|---|
| The CLI fails with Typer 0.15 to 0.18, which the package allowed | `Literal` parameters need 0.19, by Typer's release notes | The requirement says so. No test installs an old Typer. |
| A replica under Compose could have a low open-file limit | Only the systemd unit raised it | Both give 65,536 |
| A missing `--password-file` advised `enrol install` | It was read as a kit file | The error names the option |
| An invalid `--tls-file` gave OpenSSL's text, after the address was printed | Uvicorn loaded it last | It is loaded first, and the error names the option |
| A bad `?before=` gave Pydantic's JSON | FastAPI's default | One sentence, with the same status |

**Test.** `tests/unit/test_dashboard_errors.py`. There is no cost.
