package org.tidewater.replica.port;

/** A host's only ways to reach the world. */
public record Ports(
    Clock clock,
    Network network,
    Disk disk,
    Randomness randomness,
    Background background,
    Observer observer) {}
