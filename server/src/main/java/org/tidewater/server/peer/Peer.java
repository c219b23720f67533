package org.tidewater.server.peer;

import org.tidewater.server.config.Address;

/**
 * Another host.
 *
 * @param settingsDigest of the settings that the two hosts must share in order to connect
 */
public record Peer(Address address, String settingsDigest) {}
