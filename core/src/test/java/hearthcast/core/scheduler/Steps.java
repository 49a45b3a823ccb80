package hearthcast.core.scheduler;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;

/** Loads its own copy of this package, in which every branch and call is counted, so that no loop can go unnoticed. */
public final class Steps extends ClassLoader {
    private static long taken;

    Steps() {
        super(Steps.class.getClassLoader());
    }

    public static void take() {
        taken++;
    }

    public static long taken() {
        return taken;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith(Steps.class.getPackageName()) || name.equals(Steps.class.getName())) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        return loaded != null ? loaded : findClass(name);
    }

    @Override
    protected Class<?> findClass(String name) {
        try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
            ClassFile files = ClassFile.of();
            byte[] counted = files.transformClass(
                    files.parse(in.readAllBytes()), ClassTransform.transformingMethodBodies(Steps::count));
            return defineClass(name, counted, 0, counted.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void count(CodeBuilder code, CodeElement element) {
        if (element instanceof BranchInstruction || element instanceof InvokeInstruction) {
            code.invokestatic(ClassDesc.of(Steps.class.getName()), "take", ConstantDescs.MTD_void);
        }
        code.with(element);
    }
}
