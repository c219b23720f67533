package org.tidewater.replica.member;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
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

  /** A usual entry asks these at most whether they have work, so what they hold is left out. */
  public static final Set<String> SELDOM_USED =
      Set.of("Gazette", "Merge", "Rebuild", "Searches", "Suspense", "Timers", "UsedAttempts");

  /**
   * A {@link Field} would have code made and compiled for it alone, which costs more than it saves.
   */
  private static final ClassValue<VarHandle[]> FIELDS =
      new ClassValue<>() {
        @Override
        protected VarHandle[] computeValue(Class<?> type) {
          boolean isPart =
              type.getName().startsWith("org.tidewater.ledger.")
                  || type.getName().startsWith("org.tidewater.protocol.");
          return Arrays.stream(
                  isPart && !SELDOM_USED.contains(type.getSimpleName())
                      ? type.getDeclaredFields()
                      : new Field[0])
              .filter(field ->
                  !Modifier.isStatic(field.getModifiers())
                      && !field.getType().isPrimitive()
                      && field.getType() != type)
              .map(Fixtures::handleOn)
              .toArray(VarHandle[]::new);
        }
      };

  private SoftReference<Object[]> listed = new SoftReference<>(new Object[0]);
  private long entries;

  @SuppressWarnings("UnusedVariable") // Unless something keeps it, the compiler drops the loads.
  private long loaded;

  /** Call it just before each run of entries. */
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

  private static VarHandle handleOn(Field field) {
    try {
      return MethodHandles.privateLookupIn(field.getDeclaringClass(), MethodHandles.lookup())
          .unreflectVarHandle(field);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("a ledger's classes are in no named module", e);
    }
  }

  public static List<Object> of(Object ledger) {
    List<Object> found = new ArrayList<>();
    visit(ledger, Collections.newSetFromMap(new IdentityHashMap<>(MOST_OBJECTS)), found);
    return found;
  }

  private static void visit(@Nullable Object one, Set<Object> seen, List<Object> found) {
    if (one == null
        || one instanceof Enum<?>
        || found.size() == MOST_OBJECTS
        || (one.getClass().isArray() && !isWorthLoading(Array.getLength(one)))
        || !seen.add(one)) {
      return;
    }
    found.add(one);
    for (VarHandle field : FIELDS.get(one.getClass())) {
      visit((Object) field.get(one), seen, found);
    }
    if (one instanceof Object[] array) {
      visitAll(Arrays.asList(array), seen, found);
    } else if (one instanceof List<?> list) {
      visitAll(list, seen, found);
    } else if (one instanceof Map<?, ?> map && !map.isEmpty()) {
      visitAll(map.values(), seen, found);
    }
  }

  private static boolean isWorthLoading(int arrayLength) {
    return arrayLength > 0 && arrayLength <= MOST_ARRAY_LENGTH;
  }

  private static void visitAll(Collection<?> members, Set<Object> seen, List<Object> found) {
    if (members.size() <= MOST_MEMBERS) {
      for (Object member : members) {
        visit(member, seen, found);
      }
    }
  }
}
