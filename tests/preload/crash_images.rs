//! Preloaded into a launcher and its node, it saves what a crash would leave, before each sync and around each rename.
//!
//! It acts below a directory that has a folder `images`. `images/N-kill` is that directory as it is. In `images/N-power`
//! `cluster.json` and the catalog's files have their present names, but only the contents that were synced.

use std::{
    collections::BTreeMap,
    env,
    ffi::{CStr, c_char, c_int, c_void},
    fs, mem,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Mutex,
    time::{SystemTime, UNIX_EPOCH},
};

const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;

/// An inode's number is given again, but not with the same time of birth.
type FileId = (u64, Option<SystemTime>);

static SYNCED: Mutex<BTreeMap<FileId, Vec<u8>>> = Mutex::new(BTreeMap::new());

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> extern "C" fn(c_int) -> c_int;
}

fn root() -> Option<PathBuf> {
    let gates = PathBuf::from(env::var_os("SHARDLINE_GATES")?);
    gates.parent()?.canonicalize().ok().filter(|root| root.join("images").exists())
}

fn files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(_) if path.ends_with("images") => Vec::new(),
        Ok(entries) => entries.flatten().flat_map(|entry| files(&entry.path())).collect(),
        Err(_) if path.file_stem().is_some_and(|stem| stem == "preload") => Vec::new(),
        Err(_) => vec![path.into()],
    }
}

/// The launcher and the node each know only of their own syncs.
fn is_watched(path: &Path) -> bool {
    match env::args().nth(1).as_deref() {
        Some("node") => path.ancestors().any(|dir| dir.ends_with("n1/catalog")),
        _ => path.to_string_lossy().contains("cluster.json"),
    }
}

fn id(path: &Path) -> Option<FileId> {
    path.metadata().ok().map(|found| (found.ino(), found.created().ok()))
}

fn contents(path: &Path) -> Option<(FileId, Vec<u8>)> {
    Some((id(path)?, fs::read(path).ok()?))
}

/// All files as they were at one moment. The node goes on while they are read, and a single reading could pair a
/// commit with a listing from before its segment had a name, which no crash leaves.
fn at_one_moment(root: &Path) -> BTreeMap<PathBuf, (FileId, Vec<u8>)> {
    let read = || files(root).into_iter().filter_map(|file| Some((file.clone(), contents(&file)?))).collect();
    let mut earlier = read();
    loop {
        let later = read();
        if later == earlier {
            return later;
        }
        earlier = later;
    }
}

fn save_images(changing: &Path, is_sync: bool) {
    let Some(root) = root().filter(|_| is_watched(changing)) else { return };
    let mut synced = SYNCED.lock().unwrap();
    let step = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_nanos();
    let moment = at_one_moment(&root);
    for crash in ["kill", "power"] {
        // The process may end while this thread writes, so an image gets its name only once it is whole.
        let name = format!("images/{step}-{crash}");
        let unfinished = root.join("unfinished").join(&name);
        for (file, (id, present)) in &moment {
            let bytes = match crash == "power" && is_watched(file) {
                true => synced.get(id).map_or(&[][..], Vec::as_slice),
                false => present,
            };
            let copy = unfinished.join(file.strip_prefix(&root).unwrap());
            fs::create_dir_all(copy.parent().unwrap()).and_then(|()| fs::write(copy, bytes)).unwrap();
        }
        fs::rename(unfinished, root.join(name)).unwrap();
    }
    synced.extend(contents(changing).filter(|_| is_sync));
}

#[unsafe(no_mangle)]
pub extern "C" fn fsync(descriptor: c_int) -> c_int {
    save_images(&fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default(), true);
    unsafe { dlsym(RTLD_NEXT, c"fsync".as_ptr())(descriptor) }
}

#[unsafe(no_mangle)]
pub extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

#[unsafe(no_mangle)]
pub extern "C" fn rename(from: *const c_char, to: *const c_char) -> c_int {
    save_images(Path::new(unsafe { CStr::from_ptr(to) }.to_str().unwrap()), false);
    let real: extern "C" fn(*const c_char, *const c_char) -> c_int =
        unsafe { mem::transmute(dlsym(RTLD_NEXT, c"rename".as_ptr())) };
    let outcome = real(from, to);
    save_images(Path::new(unsafe { CStr::from_ptr(to) }.to_str().unwrap()), false);
    outcome
}

#[used]
#[unsafe(link_section = ".init_array")]
static AT_START: extern "C" fn() = take_all_for_synced;

extern "C" fn take_all_for_synced() {
    let watched = root().into_iter().flat_map(|root| files(&root)).filter(|file| is_watched(file));
    SYNCED.lock().unwrap().extend(watched.filter_map(|file| contents(&file)));
}
