package hearthcast.backport.standin;

import java.lang.annotation.ElementType;
import java.lang.annotation.Target;

/** Marks a method or field that takes the place of this class's static one, on a platform that lacks it. */
@Target({ElementType.METHOD, ElementType.FIELD})
@interface StaticOf {
    Class<?> value();
}
