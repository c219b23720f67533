package org.tidewater.server.translate;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.CashTolerance;
import org.tidewater.api.json.ListedInstrument;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tolerance;

/** Tolerances and instruments, to and from the API's documents. */
public final class RulebookViews {
  private RulebookViews() {}

  public static Bulletin.Tolerances tolerances(@Nullable List<CashTolerance> given) {
    return Fields.required(
        "tolerances",
        given,
        all -> new Bulletin.Tolerances(each("tolerances", all, RulebookViews::tolerance)));
  }

  public static Bulletin.Listed listed(@Nullable List<ListedInstrument> given) {
    if (given != null && given.isEmpty()) {
      throw Fields.invalid("instruments", "give at least one");
    }
    return Fields.required(
        "instruments",
        given,
        all -> new Bulletin.Listed(each("instruments", all, RulebookViews::instrument), true));
  }

  /** The reader is given the start of its item's fields' names. */
  private static <S, T> List<T> each(String field, List<S> items, BiFunction<String, S, T> reader) {
    List<T> read = new ArrayList<>();
    for (S given : items) {
      String item = field + "[" + read.size() + "]";
      read.add(Fields.required(item, given, one -> reader.apply(item + ".", one)));
    }
    return read;
  }

  private static Tolerance tolerance(String item, CashTolerance given) {
    Asset currency = Fields.required(item + "currency", given.currency(), AssetCodes::currency);
    Function<String, Long> units = text -> Decimals.parse(currency, text).units();
    return new Tolerance(
        currency,
        Fields.required(item + "small", given.small(), units),
        Fields.required(item + "large", given.large(), units),
        Fields.required(item + "large_above", given.largeAbove(), units));
  }

  private static Instrument instrument(String item, ListedInstrument given) {
    Asset isin = Fields.required(item + "isin", given.isin(), AssetCodes::isin);
    boolean isFaceAmount =
        Fields.required(item + "kind", given.kind(), ListedInstrument.Kind.FACE_AMOUNT::equals);
    return Fields.required(
        item + "decimals",
        given.decimals(),
        decimals -> new Instrument(isin.withDecimals(decimals), isFaceAmount));
  }

  public static CashTolerance.Current tolerances(Rulebook rulebook) {
    return new CashTolerance.Current(
        rulebook.tolerances().stream().map(RulebookViews::view).toList(),
        rulebook.tolerancesEdition());
  }

  private static CashTolerance view(Tolerance one) {
    Asset currency = one.currency();
    return new CashTolerance(
        currency.code(),
        Decimals.format(currency, one.small()),
        Decimals.format(currency, one.large()),
        Decimals.format(currency, one.largeAbove()));
  }

  /** Only {@code isin}, if that is given. */
  public static ListedInstrument.Page page(
      InstrumentList list, @Nullable Asset isin, @Nullable Asset after, int limit) {
    List<ListedInstrument> found =
        (isin != null ? Stream.ofNullable(list.find(isin)) : list.after(after))
            .limit(limit + 1L)
            .map(RulebookViews::view)
            .toList();
    boolean more = found.size() > limit;
    return new ListedInstrument.Page(
        more ? found.subList(0, limit) : found,
        list.isWhole(),
        more ? found.get(limit - 1).isin() : null);
  }

  private static ListedInstrument view(Instrument one) {
    return new ListedInstrument(
        one.asset().code(),
        one.isFaceAmount() ? ListedInstrument.Kind.FACE_AMOUNT : ListedInstrument.Kind.UNITS,
        one.asset().decimals());
  }
}
