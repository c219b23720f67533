package org.tidewater.api.json;

import java.util.List;

/** The clients that have an instruction under one reference which the caller may see. */
public record Senders(List<String> clients) {}
