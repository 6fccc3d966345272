#[test]
fn the_confirmed_height_outlasts_a_restart_unless_its_file_is_damaged() {
    let (disk, store) = super::delivered([]);
    store.remember_released(7).unwrap();
    drop(store);
    assert_eq!(super::try_open(&disk).unwrap().1.released, 7);
    disk.tamper("confirmed", |bytes| bytes[1] ^= 1);
    assert_eq!(super::try_open(&disk).unwrap().1.released, 0);
}
