package org.tidewater.api.json;

/** Asks for a leaf account, such as {@code growth-fund/emea-desk}, and confirms it. */
public record OpenAccount(String account) {}
