package org.tidewater.replica.member;

import java.lang.ref.SoftReference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The several hundred small objects that a ledger is made of. On a shared loop they go cold between
 * its entries, and applying one would wait for each in turn. From a list they all load at once. It
 * changes nothing, so a list that is out of date costs only time. See journal/institution-cost.md.
 */
public final class Fixtures {
  /** A ledger that applies fewer entries than this is not worth listing. */
  private static final int FIRST_LISTING = 64;

  /** By then its tables have grown. A listing costs as much as hundreds of loads, so few follow. */
  private static final int SECOND_LISTING = 1_024;

  private static final int ENTRIES_A_LISTING = 8_192;

  /** A longer collection holds data, and not parts. */
  private static final int MOST_MEMBERS = 4;

  /** So that the list keeps no large array that its table has outgrown. */
  private static final int MOST_ARRAY_LENGTH = 4_096;

  private static final int MOST_OBJECTS = 1_500;

  private static final ClassValue<Field[]> FIELDS =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          return Arrays.stream(
                  type.getName().startsWith("org.tidewater.ledger.")
                          || type.getName().startsWith("org.tidewater.protocol.")
                      ? type.getDeclaredFields()
                      : new Field[0])
              .filter(field ->
                  !Modifier.isStatic(field.getModifiers())
                      && !field.getType().isPrimitive()
                      && field.getType() != type)
              .filter(Field::trySetAccessible)
              .toArray(Field[]::new);
        }
      };

  private SoftReference<Object[]> listed = new SoftReference<>(new Object[0]);
  private long entries;

  @SuppressWarnings("UnusedVariable") // Unless something keeps it, the compiler drops the loads.
  private long loaded;

  /** Call it just before each entry. */
  public void load(Object ledger) {
    entries++;
    if (entries == FIRST_LISTING || entries % ENTRIES_A_LISTING == SECOND_LISTING) {
      listed = new SoftReference<>(of(ledger).toArray());
    }
    Object[] objects = listed.get();
    if (objects != null) {
      int sum = 0;
      for (Object one : objects) {
        sum += one instanceof Fixtures ? 1 : 0;
      }
      loaded += sum;
    }
  }

  public static List<Object> of(Object ledger) {
    List<Object> found = new ArrayList<>();
    try {
      visit(ledger, Collections.newSetFromMap(new IdentityHashMap<>()), found);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("its fields were made accessible", e);
    }
    return found;
  }

  private static void visit(@Nullable Object one, Set<Object> seen, List<Object> found)
      throws IllegalAccessException {
    if (one == null
        || one instanceof Enum<?>
        || found.size() == MOST_OBJECTS
        || !seen.add(one)
        || (one.getClass().isArray() && Array.getLength(one) > MOST_ARRAY_LENGTH)) {
      return;
    }
    found.add(one);
    for (Field field : FIELDS.get(one.getClass())) {
      visit(field.get(one), seen, found);
    }
    Collection<?> members =
        switch (one) {
          case List<?> list -> list;
          case Map<?, ?> map -> map.values();
          case Object[] array -> Arrays.asList(array);
          default -> List.of();
        };
    for (Object member : members.size() <= MOST_MEMBERS ? members : List.of()) {
      visit(member, seen, found);
    }
  }
}
