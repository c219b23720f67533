package org.tidewater.files;

import java.math.BigDecimal;
import java.util.List;

/**
 * A total that has been stated for the rows up to the last one that was read.
 *
 * @param readings one of these must be right; a message quotes the first
 * @param origin what stated it, as a message names that
 * @param rowsBefore how many rows at the file's start it leaves out
 */
public record Claim(Total total, List<BigDecimal> readings, String origin, long rowsBefore) {}
