package hearthcast.backport.standin;

import java.lang.annotation.ElementType;
import java.lang.annotation.Target;

/** Marks a class that takes the place of these, on a platform that lacks them. */
@Target(ElementType.TYPE)
@interface Replaces {
    Class<?>[] value();
}
