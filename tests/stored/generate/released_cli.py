"""The released command line, with certificates of 60 years and fixed ports for simulations."""

from datetime import timedelta

from ringvet.cli.main import main
from ringvet.consortium import authority
from ringvet.simulation import cluster

VALIDITY = timedelta(days=60 * 365)
# Above the range of find_free_address and below the ephemeral range, so no other test binds them.
PORTS = (32_410, 32_420, 32_430)

if __name__ == "__main__":
    create_builder = authority._create_builder
    authority._create_builder = lambda name, key, _: create_builder(name, key, VALIDITY)
    authority._MAX_CLOCK_SKEW = timedelta(days=3650)
    cluster.find_free_address = (f"127.0.0.1:{port}" for port in PORTS).__next__
    main()
