//! The web console, metrics and health checks. It never knows how a statement runs.
