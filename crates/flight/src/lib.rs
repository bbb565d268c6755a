//! The Arrow Flight SQL front door. It never knows how a statement runs.
