package hearthcast.lab.check;

import java.util.function.LongFunction;

/** Gives the rules, which know ids as numbers, their text for a violation. */
record Naming(LongFunction<String> request, LongFunction<String> box, LongFunction<String> lease) {
    static final Naming NUMBERS = new Naming(Long::toString, Long::toString, Long::toHexString);
}
