# Build from the repository root: docker build --file deploy/Dockerfile --tag ringvet .
FROM python:3.11-slim-bookworm

RUN apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server libgomp1 \
    && rm -rf /var/lib/apt/lists/*

# The lock file's PyTorch is the CUDA build, of several GB. For a CPU-only image, pass
# --build-arg PIP_EXTRA_INDEX_URL= with the CPU index that PyTorch's installation page names.
ARG PIP_EXTRA_INDEX_URL
COPY pyproject.toml README.md requirements.lock /source/
COPY src /source/src
RUN pip install --no-cache-dir --constraint /source/requirements.lock /source \
    && useradd --uid 1000 --create-home ringvet \
    && install --directory --owner ringvet /member

# The member's directory: its TOML file, kit/ and state/. Run as the user who owns the kit.
USER ringvet
WORKDIR /member
VOLUME /member
ENV HOME=/tmp USER=ringvet
ENTRYPOINT ["ringvet"]
CMD ["--help"]
