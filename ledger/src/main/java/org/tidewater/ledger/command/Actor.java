package org.tidewater.ledger.command;

/**
 * Who sent a request.
 *
 * @param name an issued credential's, or the client of one in a server's own file
 */
public record Actor(String name, boolean fromFile) {}
