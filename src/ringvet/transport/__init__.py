"""gRPC services, channels and mutual TLS."""
