{{ config(store_failures=true) }}
select * from {{ ref('revenue') }} where total < 0
