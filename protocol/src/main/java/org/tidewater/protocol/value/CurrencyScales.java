package org.tidewater.protocol.value;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How many decimals each currency has, by ISO 4217. The books hold whole minor units, so a scale
 * that changed would change what every stored amount means. That is why this is a table and not the
 * JVM's: a currency may be added to it, and never moved or dropped.
 *
 * <p>It leaves out codes such as XAU and XXX, which have no minor unit.
 */
public final class CurrencyScales {
  private static final String WHOLE =
      """
      ADP BEF BIF BYB BYR CLP DJF ESP GNF GRD ISK ITL JPY KMF KRW LUF MGF PTE PYG ROL RWF TPE
      TRL UGX UYI VND VUV XAF XOF XPF
      """;
  private static final String HUNDREDTHS =
      """
      AED AFA AFN ALL AMD ANG AOA ARS ATS AUD AWG AYM AZM AZN BAM BBD BDT BGL BGN BMD BND BOB
      BOV BRL BSD BTN BWP BYN BZD CAD CDF CHE CHF CHW CNY COP COU CRC CSD CUC CUP CVE CYP CZK
      DEM DKK DOP DZD EEK EGP ERN ETB EUR FIM FJD FKP FRF GBP GEL GHC GHS GIP GMD GTQ GWP GYD
      HKD HNL HRK HTG HUF IDR IEP ILS INR IRR JMD KES KGS KHR KPW KYD KZT LAK LBP LKR LRD LSL
      LTL LVL MAD MDL MGA MKD MMK MNT MOP MRO MRU MTL MUR MVR MWK MXN MXV MYR MZM MZN NAD NGN
      NIO NLG NOK NPR NZD PAB PEN PGK PHP PKR PLN QAR RON RSD RUB RUR SAR SBD SCR SDD SDG SEK
      SGD SHP SIT SKK SLE SLL SOS SRD SRG SSP STD STN SVC SYP SZL THB TJS TMM TMT TOP TRY TTD
      TWD TZS UAH USD USN USS UYU UZS VEB VED VEF VES WST XAD XCD XCG YER YUM ZAR ZMK ZMW ZWD
      ZWG ZWL ZWN ZWR
      """;
  private static final String THOUSANDTHS = "BHD IQD JOD KWD LYD OMR TND";
  private static final String TEN_THOUSANDTHS = "CLF";

  public static final SortedMap<Asset, Integer> ALL = table();

  private CurrencyScales() {}

  private static SortedMap<Asset, Integer> table() {
    SortedMap<Asset, Integer> scales = new TreeMap<>();
    add(scales, 0, WHOLE);
    add(scales, 2, HUNDREDTHS);
    add(scales, 3, THOUSANDTHS);
    add(scales, 4, TEN_THOUSANDTHS);
    return Collections.unmodifiableSortedMap(scales);
  }

  private static void add(SortedMap<Asset, Integer> scales, int scale, String codes) {
    for (String code : codes.strip().split("\\s+", -1)) {
      scales.put(Asset.of(code), scale);
    }
  }
}
