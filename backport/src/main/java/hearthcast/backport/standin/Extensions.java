package hearthcast.backport.standin;

import java.lang.annotation.ElementType;
import java.lang.annotation.Target;

/**
 * Marks a class whose public static methods take the place of instance methods that a platform lacks. The first parameter is the
 * receiver, unless the method is marked {@link StaticOf}.
 */
@Target(ElementType.TYPE)
@interface Extensions {}
