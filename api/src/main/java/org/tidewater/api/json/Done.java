package org.tidewater.api.json;

/** The reply to a call that has nothing to report. */
public record Done(boolean ok) {}
